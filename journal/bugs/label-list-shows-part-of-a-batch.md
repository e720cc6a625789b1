# A label list showed part of a batch

**Found by** an independent model's test on real processes: 33 of 38,863 lists of `__name__` had only some of a new turbine's 200 sensors. 0.4.0 has the bug too.

**Cause.** That of [new-sensor-listed-as-silent.md](new-sensor-listed-as-silent.md), whose fix missed the label lists without a range. They read only the catalog, which defines a later batch's names one by one.

**Fix.** A list reads the index or collects its matching series, and then asks for the series that were defined after its snapshot. It omits those, and if there are any, it does not use the index.

**Cost.** 16 bytes per value, or per run of matching series, of one shard at a time. A list beside new series walks that shard's sources. One that overlaps the installation of a received segment is retried. None of these was measured.

**Test.** `TestLabelListsOmitSeriesThatAppearDuringTheQuery` failed before.
