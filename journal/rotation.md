# Changing passwords and certificates

**Problem.** A user had one password, so whichever side changed first locked the other out. Files were read only at a start. Rerunning `user` saved the same password again.

| Decision | Rejected | Why |
|---|---|---|
| Servers compare their files' contents each second | A signal, a command, or watching the folder | Kubernetes swaps a link, and nobody is there to send a signal. Times don't survive every copy |
| Clients read theirs before each connection | A polling thread | A client needs them only then, and already looks names up off its loop |
| A user has two passwords, and the old one goes on request | A grace period | No period is right for every rollout. A third is refused, so a script that runs twice can't lock clients out |
| Open connections outlive a retired password, but not their user, rights or authority | Closing them with the password | A Redis pool would fail requests although its application already had the new one |
| A gateway without users accepts two lines of its password file | Remembering the previous password | That could not be retired, and would be lost at a restart |

New files count only once they have been still for 0.2 s and have passed a handshake in memory. So a key that arrives before its certificate changes nothing.
The first version threw while it cleaned up after such a handshake failed, which ended the thread that follows the files. `RotationIT` found it. That test runs the manual's own blocks of commands.
