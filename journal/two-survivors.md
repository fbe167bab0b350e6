# Slack for two survivors

Two 8-core nodes must carry the peak while the third is away. This page is about their CPU off the event loops.

A young collection copied each table's new version twice, since nearly all that outlives one collection outlives the next. It is now promoted at once.
