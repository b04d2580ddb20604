# Generated clients cut times to 32 bits

**Found by** a model tester that had not written the code, with a stock generator.

**How it showed.** A Java client that was generated from `/openapi.json` cut times in silence. Go's did not compile, since a schema was called `Time`. `/v1/key` gave an `access` that the schema lacked.

**Cause.** Widths and choices were written by hand, field by field.

**Fix.** The description is completed by code: every integer is `int64`, the kinds of access come from their enum, and a stream's command has every operation's fields.
`Time`, which was a number or a string, is `Micros` in answers and `Moment` in requests.

**Test.** `Schemas`, which checks the answers in the doors' tests, requires the width of every integer. `GeneratedClientTest` has OpenAPI Generator make a Java client, makes every call with it, and requires that it loses no field or digit of a real answer.
