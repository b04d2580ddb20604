# A rejecting firewall earned two members a yes

Found by a model tester that had not written the code.

**How it showed.** One member had leave to stop. Another's firewall rejected the operator's machine, and it got a yes too.

**Cause.** A refused connection passed for proof of death. `restart` and `process remove` asked whether a funds member still heard the process, but that list had only twins and spares.

**Fix.** Members name every process with which they have a link, and a silent process gets a yes only if none names it. A second tester then walled off the asker, or the process, from all the others. So a refusal now counts only on the process's own host.

**Test.** `StopLeaseTest.aMemberThatOnlyTheAskerCannotReachGetsNoYes`.

**Cost.** A dead process gets no yes from another host. A process whose links did not close, as after a reboot, gets its yes once they have timed out.
