# HTTP and WebSocket departed from their RFCs

Found by a model that read the gateway against RFC 9112 and RFC 6455, and by one that generated a TypeScript client.

| How it showed | Cause | Fix |
|---|---|---|
| An order that was followed by a half-close was placed, and got no answer | Netty closes a channel at the end of its input by default | The connection answers what it has read, and then closes |
| A target in absolute form got 404 | Its scheme and host were taken as part of the path | They are dropped |
| A request with no `Host`, or two, was served | Nothing looked | 400, except for HTTP/1.0 with none |
| A text frame that was not UTF-8 left its stream open | Only the JSON parser saw it | Netty's validator closes the stream |
| The generated client exported `StreamRequest` twice | The generator names the parameters of the operation `stream` so | The schema is `StreamCommand` |

The first fix lost the last of several pipelined answers. Netty takes a socket whose input has ended out of epoll, and fails when reading is switched on again.
By the same cause an answer that is too large for the socket's buffer may still be cut short after a half-close, which its `Content-Length` shows. That was not tried.

**Test.** `BadInputTest`.
