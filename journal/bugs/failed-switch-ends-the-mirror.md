# A switch that gave up could end the mirror

**Found by** a model that read the code, and then shown in the simulator.

**How it showed.** The switch said that the roles were as they had been. But the mirror had exited, and the standby fell behind.

**Cause.** The switch claimed the standby's term within its timeout, and a claim can't be undone.

**Fix.** Within the timeout it only raises the standby's gate to what it is already. That still shows that every partition answers, that no loss was accepted, and that the user is an admin. It claims once the source is a standby, when there is no way back.

**Test.** `RoleChangeScenariosTest.aSwitchThatGivesUpLeavesTheMirrorRunning`.

**Cost.** Writes stop for as many round trips as before, but one more of them lies after the point where the switch can give up.
