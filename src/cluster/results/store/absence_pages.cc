#include "cluster/results/store/absence_pages.h"

#include <memory>
#include <mutex>

#include "base/core/compress.h"
#include "cluster/results/store/catalog.h"

namespace stitch::results {
namespace {

constexpr size_t kMaxUnpackedBytes = 64 << 20;

// A list of windows asks once for each, so a page is unpacked only once.
class Record {
 public:
  Record(const wire::Catalog& sealed, const AbsenceList& unsealed)
      : final_{0, EndOf(sealed)},
        pages_(sealed.absence_pages().begin(), sealed.absence_pages().end()) {
    Add(HostListsOf(sealed)->absences());
    Add(unsealed);
  }

  std::vector<Absence> In(WindowRange range) {
    const auto meets = [range](WindowRange windows) { return !Empty(Overlap(windows, range)); };
    const std::lock_guard lock(mutex_);
    for (wire::AbsencePage& page : pages_) {
      if (!meets(FromWire(page.windows()))) continue;
      Add(UnpackAbsences(page.packed()));
      page.Clear();
    }
    std::vector<Absence> found;
    std::ranges::copy_if(unpacked_, std::back_inserter(found), meets, &Absence::windows);
    return found;
  }

 private:
  void Add(const AbsenceList& absences) {
    for (const wire::Absence& absence : absences) {
      for (const Interval run : StillAbsent(absence) & AsInterval(final_)) {
        unpacked_.push_back({absence.host(), AsRange(run), absence.learned_later(),
                             absence.restore(), absence.unwatched()});
      }
    }
  }

  const WindowRange final_;
  std::mutex mutex_;
  std::vector<wire::AbsencePage> pages_;
  std::vector<Absence> unpacked_;
};

std::string PackAbsences(AbsenceList absences) {
  wire::Absences message;
  *message.mutable_all() = std::move(absences);
  return Compress(message.SerializeAsString());
}

}  // namespace

WindowSet StillAbsent(const wire::Absence& absence) {
  return WindowSet(AsInterval(FromWire(absence.windows()))) -
         AsInterval(FromWire(absence.rejoined()));
}

AbsenceList UnpackAbsences(std::string_view packed) {
  std::string bytes;
  Decompress(packed, kMaxUnpackedBytes, bytes);
  wire::Absences message;
  if (!message.ParseFromString(bytes)) throw Error("the seal's catalog is damaged");
  return std::move(*message.mutable_all());
}

wire::AbsencePage PageOf(AbsenceList absences) {
  WindowRange all = FromWire(absences[0].windows());
  for (const wire::Absence& absence : absences) {
    all = {std::min(all.begin, absence.windows().begin()),
           std::max(all.end, absence.windows().end())};
  }
  wire::AbsencePage page;
  *page.mutable_windows() = ToWire(all);
  page.set_packed(PackAbsences(std::move(absences)));
  return page;
}

AbsencesIn FinalAbsences(const wire::Catalog& sealed, const AbsenceList& unsealed) {
  return std::bind_front(&Record::In, std::make_shared<Record>(sealed, unsealed));
}

WindowRange LateWindowsOf(const pb::Tenure& tenure) {
  if (tenure.gaps().empty() || tenure.gaps(0).opened_in() != tenure.id()) return {};
  const WindowRange late{tenure.gaps(0).begin(), tenure.gaps(0).end()};
  if (tenure.ending() == pb::NOT_ENDED) return late;
  if (tenure.end().events() == 0) return {};
  return {late.begin, std::min(late.end, WindowOf(tenure.end().progress()) + 1)};
}

}  // namespace stitch::results
