# A view kept or lost the last one's settings

**Found by** the outside check of the page.

**How it showed.** An incident opened as a comparison with peers, or over another's heat map. A hidden p50 emptied the list, `entry` did not filter it, and Profile dropped the tier chosen in Services.

**Cause.** Links were the present address with a few fields changed.

**Fix.** An incident's link is whole in itself. The list's tab clears the filters, and the list obeys and shows those in its address.

**Cost.** None.

**Tests.** `test_an_incident_opens_with_none_of_the_last_views_settings`, `test_the_list_of_incidents_shows_its_filters`, `test_a_profile_of_a_tier_has_no_baseline`.
