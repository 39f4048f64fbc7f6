# What the fixes of 0.5.0 cost the main job

Each [bug's page](README.md#bugs) has its own cost. This asks whether they add up to anything in plain reads and writes.

Release 0.4.0 and 09908d63 ran alternately, three times each, on an otherwise idle virtual machine with 32 EPYC cores:

```sh
bin/steadytail bench capacity --form short --no-search --cores 0-30 --keys 300000 --warm-up 15 --hold 20 --within 55 --trials 1 --rate 100000
```

| In the three runs | 0.4.0 | 09908d63 |
|---|---|---|
| Read p99 of the worse window, ms | 1.74, 1.78, 1.73 | 1.83, 1.79, 1.74 |
| Read p999 of the worse window, ms | 2.42, 2.62, 5.47 | 3.49, 2.64, 2.46 |
| Write p99, ms | 5.38, 5.54, 5.34 | 5.54, 5.44, 5.34 |
| Servers' CPU for an operation, µs | 59.3, 60.6, 57.2 | 59.9, 60.5, 60.0 |
| Clients' CPU for an operation, µs | 63.7, 63.3, 60.5 | 62.9, 64.0, 62.4 |

No request failed, and no answer was wrong. The differences are about as large as those between runs. This rate is about half of the capacity, and the load has no conditional writes, so it shows no cost to either.

The same runs were repeated at d0b0acb7, after the fixes to reservations and overload. The host withheld 2 to 12 of the 32 cores, so the tails mostly show that.

| In the three runs | 0.4.0 | d0b0acb7 |
|---|---|---|
| Read p99 of the worst window, ms | 31.9, 56.3, 13.3 | 9.5, 16.1, 14.6 |
| Servers' CPU for an operation, µs | 68.5, 64.7, 65.8 | 66.3, 69.3, 63.0 |
| Clients' CPU for an operation, µs | 75.7, 70.8, 73.4 | 74.3, 78.9, 68.4 |

Again no request failed, and no answer was wrong.

And at 7f627ed7, which has nearly all of the release, with a `beat` that is synced each second. In the runs that are starred, the host withheld 6 to 13 cores, and the trial missed its objective.

| In the three runs | 0.4.0 | 7f627ed7 |
|---|---|---|
| Read p99 of the worst window, ms | 1.87, 2.38, 98.3\* | 29.4\*, 1.90, 27.8\* |
| Write p99, ms | 5.82, 7.97, 123\* | 60.2\*, 5.82, 53.3\* |
| Servers' CPU for an operation, µs | 62.1, 64.9, 68.6\* | 66.1\*, 63.5, 67.1\* |
| Clients' CPU for an operation, µs | 67.9, 70.6, 76.9\* | 74.2\*, 69.1, 75.6\* |

No request failed, and no answer was wrong. The new code had only one undisturbed run, which shows no cost.
