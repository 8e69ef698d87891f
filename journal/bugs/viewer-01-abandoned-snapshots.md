# After a rewind the viewer showed the abandoned history as live

`viewer/01`

**Found by** an independent tester (a model), in a browser.

**How it showed.** The map, plot, alarm and colour range stayed until the next snapshot, or for good if the viewer
rejoined late.

**Cause.** History and alarms were cut only by the time of a new snapshot, and the page's range only widened.

**Fix.** At each join, before it calls itself live, the viewer drops all from the cut of each new rewind on. The page is
told the count of rewinds, and begins its ranges anew.

**Cost.** None.

**Test.** `tests/apps/test_viewer_is_truthful.py`,
`test_a_rewind_takes_the_abandoned_map_alarm_and_colours_off_the_page`, in Chromium, as a guest and as a component.
