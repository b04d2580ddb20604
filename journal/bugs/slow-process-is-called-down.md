# Another machine's live process was called down

Found by a model tester that had not written the code, with TLS on a busy host.

**How it showed.** `status` called live processes `down`. The same question decides whether `process replace` may move a process, whether `force-recover` finds the gateways stopped,
and whether `ready-to-stop` need spare a gateway.

**Cause.** A process had one second to answer, which included the tool's first TLS handshakes. Only an answer shows that another machine's process runs.

**Fix.** Those that have not answered by then are dialled without TLS. The system takes that connection however busy the process is, and if it does, the process has 15 s more. All four commands ask in this way.
If none has answered, this machine's processes have that time too: on a crowded host `status` was seen to spend its second on its own start, and call them all `recovering`.

**Test.** `ListenersTest`.

**Cost.** These commands take a second longer while a machine is gone, and 15 s longer while another machine's process is paused.
