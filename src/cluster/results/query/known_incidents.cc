#include "cluster/results/query/known_incidents.h"

#include <list>

namespace stitch::results {
namespace {

using Records = KnownIncidents::Records;

// A find, and the open incident that it continues, if any.
struct Sighting {
  IncidentRecord record;
  const IncidentRecord* earlier = nullptr;
};

bool IsTold(const IncidentRecord& record, const IncidentRecord::Strand& strand,
            const Records& stored) {
  return std::ranges::any_of(stored, [&](const auto& each) { return each.Tells(record, strand); });
}

bool IsTold(const IncidentRecord& record, const Records& stored) {
  return std::ranges::all_of(record.strands,
                             [&](const auto& strand) { return IsTold(record, strand, stored); });
}

// The id must name what is new in it, and no stored incident.
void NameApart(IncidentRecord& record, const Records& stored) {
  ListedIncident id = record.id;
  for (const IncidentRecord::Strand& strand : record.strands) {
    if (IsTold(record, record.named(), stored) && !IsTold(record, strand, stored))
      std::tie(id.began, id.part) = std::pair(strand.time.begin, strand.part);
  }
  for (const IncidentRecord& each : stored) {
    if (each.id == id) id.began = each.time().end;
  }
  record.Rename(id);
}

void Continue(const IncidentRecord& earlier, Sighting& sighting) {
  if (sighting.earlier == nullptr) {
    sighting.earlier = &earlier;
    sighting.record.Rename(earlier.id);
  }
  sighting.record.AnswerTo(earlier);
}

// Gives each find the id of the open incident that it continues. Returns the other open ones.
std::list<const IncidentRecord*> Recognise(const Records& open, std::vector<Sighting>& sightings) {
  std::list<const IncidentRecord*> unseen;
  for (const IncidentRecord& each : open) unseen.push_back(&each);
  for (const bool by_alias : {false, true}) {
    std::erase_if(unseen, [&](const IncidentRecord* earlier) {
      const auto match_of = [&](const Sighting& each) { return earlier->MatchOf(each.record); };
      const auto later = BestMatch(sightings, match_of);
      if (later == sightings.end() || match_of(*later)->by_alias != by_alias) return false;
      Continue(*earlier, *later);
      return true;
    });
  }
  return unseen;
}

std::vector<Sighting> SightingsOf(Records found) {
  std::vector<Sighting> sightings;
  for (IncidentRecord& each : found) sightings.push_back({std::move(each)});
  return sightings;
}

struct Followed {
  std::optional<IncidentRecord> record;
  bool unreadable = false;  // It may be found later.
};

Followed Follow(const IncidentRecord& record, const KnownIncidents::Find& find) try {
  return {find(record.latest_id())};
} catch (const NotFound&) {
  return {};
} catch (const FatalQuestion&) {
  return {};
} catch (const Error&) {
  return {.unreadable = true};
}

// One step of the log.
class Revision {
 public:
  Revision(const KnownIncidents& known, WindowRange searched, WindowRange ends,
           const KnownIncidents::Find& find)
      : known_(known), searched_(searched), ends_(ends), find_(find) {}

  void Take(Records found) {
    sightings_ = SightingsOf(std::move(found));
    const std::list<const IncidentRecord*> unseen = Recognise(known_.open, sightings_);
    for (const IncidentRecord* each : unseen) {
      if (is_repeated() || each->lost) {
        open.push_back(*each);
      } else {
        Seek(*each);
      }
    }
    for (Sighting& each : sightings_) File(each);
  }

  Records stored;
  Records open;

 private:
  // This time was passed over before, so the log has seen later ones.
  bool is_repeated() const { return ends_.end <= known_.before; }
  bool IsDue(const IncidentRecord& record) const {
    return record.ended && record.time().end <= std::max(ends_.end, known_.before);
  }

  // A search of a few minutes may not show an incident that began hours before them.
  void Seek(const IncidentRecord& earlier) {
    auto [whole, unreadable] = Follow(earlier, find_);
    if (whole && !whole->lost) {
      // Its traffic has ceased, so no calm will show an end.
      whole->lost =
          !whole->ended && whole->time().end <= std::min(earlier.time().end, searched_.begin);
      const auto same = std::ranges::find_if(sightings_, [&](const Sighting& each) {
        const auto match = whole->MatchOf(each.record);
        return match && (match->is_sure() || whole->Tells(each.record));
      });
      return Continue(
          earlier, same != sightings_.end() ? *same : sightings_.emplace_back(*std::move(whole)));
    }
    // If the search had all of its time, more results have shown that it was no incident.
    if (!unreadable && earlier.time().begin >= searched_.begin) return;
    open.push_back(earlier);
    open.back().lost = !unreadable;
  }

  // It was not seen when it was due, so it may be another view of what was.
  bool IsAnAfterthought(const Sighting& sighting) const {
    const IncidentRecord& record = sighting.record;
    return sighting.earlier == nullptr && record.ended && record.time().end <= ends_.begin &&
           std::ranges::any_of(known_.stored, [&](const IncidentRecord& each) {
             return each.id.HasTrafficOf(record.id) && Meet(each.time(), record.time());
           });
  }

  void File(Sighting& sighting) {
    IncidentRecord& record = sighting.record;
    if (IsTold(record, known_.stored) || IsAnAfterthought(sighting)) return;
    // Its figures must be of all of its time.
    const bool is_cut = (IsDue(record) && record.time().begin < searched_.begin) ||
                        (is_repeated() && !record.ended);
    auto [whole, unreadable] = is_cut ? Follow(record, find_) : Followed();
    if (whole && !whole->lost && (whole->Tells(record) || !record.ended)) {
      whole->Rename(record.id);
      whole->AnswerTo(record);
      record = *std::move(whole);
      if (IsTold(record, known_.stored)) return;
    } else if (is_repeated() && !record.ended && sighting.earlier != nullptr) {
      record = *sighting.earlier;
    }
    NameApart(record, known_.stored);
    Records& place = IsDue(record) && !unreadable ? stored : open;
    const auto same = std::ranges::find_if(place, [&](const IncidentRecord& each) {
      return each.latest_id() == record.latest_id() && each.Tells(record);
    });
    if (same != place.end()) return same->AnswerTo(record);
    place.push_back(std::move(record));
  }

  const KnownIncidents& known_;
  WindowRange searched_;
  WindowRange ends_;
  const KnownIncidents::Find& find_;
  std::vector<Sighting> sightings_;
};

// An open incident that no search shows at present.
IncidentRecord AsLastSeen(IncidentRecord record, Window mark) {
  if (record.lost || record.time().end + Policy::kLookBack < mark) record.EndWhereLastSeen();
  return record;
}

// Long blocks run incidents together, and blur their culprits.
bool IsARoughViewOf(const IncidentRecord& stored, const IncidentRecord& found) {
  const WindowRange near = Around(stored.time(), Policy::kLongestLull);
  return stored.id.HasTrafficOf(found.id) && Meet(stored.time(), found.time()) &&
         found.time().begin >= near.begin &&
         (found.time().end <= near.end ||
          found.time().begin <= near.begin + 2 * Policy::kLongestLull);
}

}  // namespace

void KnownIncidents::Revise(Records found, WindowRange searched, WindowRange ends,
                            const Find& find) {
  Revision revision(*this, searched, ends, find);
  revision.Take(std::move(found));
  std::ranges::move(revision.stored, std::back_inserter(stored));
  open = std::move(revision.open);
  before = std::max(before, ends.end);
}

Records KnownIncidents::List(Records found, bool rough,
                             const std::function<bool(const IncidentRecord&)>& wanted) const {
  Records listed;
  std::ranges::copy_if(stored, std::back_inserter(listed), wanted);
  const Records told = listed;
  std::erase_if(found, [&](const IncidentRecord& record) {
    const auto is_its_view = [&](const auto& each) { return IsARoughViewOf(each, record); };
    const auto is_open = [&](const auto& each) { return each.MatchOf(record).has_value(); };
    return IsTold(record, told) ||
           (rough && record.ended && record.time().end <= before &&
            std::ranges::any_of(told, is_its_view) && std::ranges::none_of(open, is_open));
  });
  std::vector<Sighting> sightings = SightingsOf(std::move(found));
  for (const IncidentRecord* each : Recognise(open, sightings)) {
    // Of one that is newer than the mark, this search has seen as much as the log's, or more.
    if (each->time().begin < before && wanted(*each)) listed.push_back(AsLastSeen(*each, before));
  }
  for (Sighting& each : sightings) {
    if (each.earlier != nullptr && each.earlier->lost && each.earlier->Tells(each.record))
      each.record = AsLastSeen(*each.earlier, before);
    NameApart(each.record, told);
    listed.push_back(std::move(each.record));
  }
  return listed;
}

std::pair<IncidentRecord, bool> KnownIncidents::Open(const ListedIncident& id,
                                                     const Find& find) const {
  const auto match_of = [&](const IncidentRecord& each) { return each.MatchOf(id); };
  const auto kept = BestMatch(stored, match_of);
  const auto followed = BestMatch(open, match_of);
  const bool is_kept =
      kept != stored.end() && (followed == open.end() || match_of(*kept) <= match_of(*followed));
  if (is_kept && match_of(*kept)->is_sure()) return {*kept, true};
  const bool is_open = !is_kept && followed != open.end();
  if (is_open && followed->lost && match_of(*followed)->is_sure())
    return {AsLastSeen(*followed, before), false};
  // It may be of an incident that the log has yet to see, so the results decide.
  std::vector<Sighting> found;
  try {
    found.push_back({find(is_open && followed->id == id ? followed->latest_id() : id)});
  } catch (const NotFound&) {
    if (!is_kept && !is_open) throw;
  } catch (const Error&) {
    if (!is_open || !match_of(*followed)->is_sure()) throw;
  }
  if (found.empty() || (found[0].record.lost && (is_kept || is_open)))
    return is_kept ? std::pair(*kept, true) : std::pair(AsLastSeen(*followed, before), false);
  IncidentRecord& record = found[0].record;
  if (is_kept && kept->Tells(record)) return {*kept, true};
  const auto earlier = BestMatch(open, [&](const auto& each) { return each.MatchOf(record); });
  if (is_open && followed->id == id) {
    record.Rename(id);
  } else if (earlier != open.end() && earlier->MatchOf(record)->is_sure()) {
    record.Rename(earlier->id);
  }
  return {std::move(record), false};
}

ListedIncident KnownIncidents::NameOf(const ListedIncident& id) const {
  const auto match_of = [&](const IncidentRecord& each) { return each.MatchOf(id); };
  const auto followed = BestMatch(open, match_of);
  return followed != open.end() && match_of(*followed)->is_sure() ? followed->id : id;
}

}  // namespace stitch::results
