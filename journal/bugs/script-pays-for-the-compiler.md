# A script was charged for the CPU time of the JVM's compiler

**Found by** a developer (a model), who was timing scripts just after a start.

**How it showed.** A script that needs well under its 250 ms was stopped, and changed nothing. It passed when it was sent again.

**Cause.** The sandbox read Lua's clock, which counts every thread of the process.

**Fix.** It asks the host for the time of the script's own thread. `os.clock` in a script still counts the process, as in Redis. So does the kernel's timer of 500 ms, which one compiler thread can't use up before the script's own limit.

**Test.** `SandboxTest.aScriptIsNotChargedForOtherThreadsSuchAsTheCompilers`.

**Cost.** One call from Lua into Java for each script, and one for every 5,000 steps.
