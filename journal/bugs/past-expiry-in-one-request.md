# A command saw a key that the one before it had given a past expiry

**Found by** seed 85 of the simulator with `--conditional`, at 55b4798. Later changes shifted the seed's draws and hid it, until a developer (a model) replayed it at that commit.

**How it showed.** One clock was 154 ms slow. `PEXPIREAT` gave a key a time just past, and a `SET XX` that began after that time still found the key.

**Cause.** Waiting commands on one key travel as one request, and run at one instant. A past expiry ended the key for the later ones only if the slowest voter's clock had passed it too.

**Fix.** If such a time lies between the voters' clocks, and more commands follow, the request reads again until they agree.

**Test.** `DisputedClockScenariosTest.aCommandThatFollowsAPastExpiryInOneRequestDoesNotGoByTheSlowerClock`, with a break in `sim/teeth/deletes.txt`.

**Cost.** Such a request waits for as long as the clocks differ, which is at most about 200 ms.
