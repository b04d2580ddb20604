# One unknown field dropped a whole WebSocket array

**Found** by a model tester that had not written the code, on running processes.

**How it showed.** A good cancel beside an order with an unknown field got no answer, and the error named neither.

**Cause.** Fields were judged as the message was parsed.

**Fix.** A bad field is noted in its operation, which fails in its turn, with its id. Only a message that is not an object or an array of objects fails whole.

**Test.** `FieldsTest`.

**Cost.** None known.
