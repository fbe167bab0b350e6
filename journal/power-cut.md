# The seconds after a power cut

**Aim.** All three secured 8-core nodes lose power at the peak. Commits land 5 s after the start, and at the offered rate after 20 s, with no step by the operator.
In 0.6.0 the first landed after 13 s, and the offered rate was back after about 50.
