package kestrel.protocol;

/** What a request asks for. */
public enum Action {
    NEW,
    CANCEL,
    REPLACE
}
