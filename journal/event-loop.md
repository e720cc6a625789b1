# One poller, and batches on one thread

This continues [wake-ups.md](wake-ups.md) and [dashboard-cost.md](dashboard-cost.md).

## Problem

Three nodes at 4.1 M `tidy` readings/s with 1,000 dashboards serve 1,600 requests a second. They made 26,000 system calls and 7,600 to 8,600 context switches a second: 11,500 reads, of which
almost half found nothing, 6,900 sends, 4,300 polls, 4,100 futex calls and 2,000 sleeps. The scheduler was 12 to 14% of the profile, and waking other threads 8%.
