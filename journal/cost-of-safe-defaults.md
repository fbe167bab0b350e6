# What the safe defaults cost

The runs against 60f72f1d have yet to be made.
