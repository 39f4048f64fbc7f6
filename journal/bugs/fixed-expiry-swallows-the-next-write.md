# A write behind a fixed expiry that had just come was lost

**Found by** an independent tester (a model) of the clients, on real processes with no fault.

**How it showed.** A busy key expired at time T. Just before, a client pipelined `INCR`, `PEXPIREAT T` and `INCR`. In 15 of 300 tries the replies were 1, 1 and 2, and the key was then absent. The first reply shows that T had come, so the second `INCR` should have made a new key.

**Cause.** One request went by two times. The coordinator ended the lives in its commands by the time of its read, and the round expired the base by a later one.

**Fix.** The round ends those lives by the proof that it uses for the base. While such a time may have come but is not proved, a request with a command behind it waits for a later round, as one behind another request's expiry already did (`Planner`).

**Not chosen.** Sending the request back to read again would not rule out its earlier proposal.

**Tests.** `RoundClockScenariosTest.aFixedTimeThatHasEndedTheBaseAlsoEndsALifeThatTheRequestGives` and `soDoesOneThatHasComeBeforeTheBaseButIsNotYetProved`. Both failed before, and each has a break in `sim/teeth`. The simulator's checker had to learn that a life can end within a request, which it allows only once the true time has come.

**Cost.** Such a request waits for one exchange of pings, or until a second clock has passed the time. A round copies each request's list of commands.
