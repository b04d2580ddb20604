# A backlog ended live sessions as `session_expired`

Found by a model tester that had not written the code, with 48 connections sending while funds was paused.

**How it showed.** Funds evicted the key's sessions, the quietest first, so a WebSocket that had sent one order was closed, and `send` ended with requests unknown.

**Cause.** A client's word that it has its answers travels with its later requests. Behind a backlog funds decided whole windows before it met one,
passed its limit of remembered answers, and evicted sessions to get below it.

**Fix.** `AnswerRoom`. Beyond three quarters of the limit, a session with more than its share gets `not_attached`, which every client knows: it attaches again and
resends, and its first run carries a current mark. Answers that nobody has asked about for 30 seconds are dropped then too. At the limit itself,
the heaviest key's answers are dropped and its sessions live on. When sessions are too many, one without a client now goes before one that has one.

**Not taken.** Holding the key's connections, as for a long queue, cannot work: the marks are behind the requests that would be held, and reading
ahead to them takes as much memory as the answers do.

**Cost.** A session that is sent back resends its window. Each session may hold one block of answers beyond the limit, 37 MB at most. No format changes.

**Test.** `AnswerRoomTest`. Two older tests had required the eviction, and now require that the same key loses its answers and keeps its session.
