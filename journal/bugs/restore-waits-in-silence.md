# `restore` and `import` were slow to say why they waited

**Found by** a model that read the code, and suspected an endless wait. It was then run on real processes.

**How it showed.** A writer and one node were killed in the middle of a `SET`. A restore of a hash with that key then printed nothing for 40 s. The wait itself is right, since the failed write may yet take effect, and it is given up after ten minutes.

**Cause.** `Patience` reported only the failures of repeated attempts, and the second attempt lasts three times as long as the first.

**Fix.** A first attempt that fails after over 5 s is reported too.

**Not chosen.** A plain delete would outrank the failed write, and end the wait. But readers would find the key absent, and an interrupted restore would leave it so.

**Test.** `PatienceTest`.

**Cost.** None.
