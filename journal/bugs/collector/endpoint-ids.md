# An endpoint's id confirmed a guess, and then took no name at all

**Found by** the list of known bugs: in 0.2.0 a reader could confirm `/users/alice` by its plain hash. Keying every id mended that, but broke `--endpoint NAME` for all who lack `--name-routes`.

**Cause.** To ask by name is to confirm a guess, so no scheme gives both for one name. Resolving names at the stitcher is the same oracle.

**Fix.** The name decides. One of common route words alone, or a gRPC method, holds nobody's text and keeps 0.2.0's plain hash. Any other is keyed.

| Other ways to decide | Why not |
|---|---|
| By traffic, as `--name-routes` does | A busy user passes for a route, and hosts disagree |
| By place, such as the first part | `/alice` is a common form |
| An English dictionary | It has `bob` and `asthma` |

**Cost.** An endpoint with an uncommon word gets a new id, and is asked for by that.

**Tests.** `test_a_reader_asks_by_name_for_an_endpoint_that_holds_no_users_text`, `Routes.ANameIsImpersonalOnlyIfAllItsWordsAreCommon`.
