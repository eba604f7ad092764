// Only some collectors may send an endpoint's name, and each only once it has met the rule for
// names. A question about that endpoint is about all requests with its id.
#pragma once

#include <functional>

#include "query/answers/results.h"

namespace stitch {

// Gives the id that collectors give to a name which is not common.
using KeyedId = std::function<uint64_t(std::string_view name)>;

struct NamedEndpoint {
  uint64_t id = 0;
  std::string name;
};

// By its name or its keyed id. Nothing unless some collector has sent the name, so a reader cannot
// try out others. Up to 0.5.0 a name came with a plain id, and only `keyed_id` finds the other.
std::optional<NamedEndpoint> FindNamedEndpoint(Results& results, const std::string& asked,
                                               const KeyedId& keyed_id);

// Recordings may have other secrets, or be of 0.5.0, and so have that name under another id.
void NoteUnnamed(Results& results, const std::string& name, std::string& note);

// The results as if every collector had sent that name. For one question.
class WithEndpointName : public Results {
 public:
  WithEndpointName(Results& all, NamedEndpoint endpoint)
      : all_(all), endpoint_(std::move(endpoint)) {}

  Extent GetExtent() override { return all_.GetExtent(); }
  std::optional<Extent> KnownExtent() override { return all_.KnownExtent(); }
  std::vector<WindowInfo> Windows(WindowRange range, const EntryLatencies::Wanted& wanted) override;
  std::vector<WindowInfo> Totals(WindowRange range, Window span,
                                 const EntryLatencies::Wanted& wanted) override;
  Summary Summarize(WindowRange range) override;
  std::vector<Summary> SummarizeEach(std::span<const WindowRange> ranges,
                                     const Traffic& only) override;
  void Widen(std::span<WindowRange> ranges) override { all_.Widen(ranges); }
  std::vector<Bytes> Graphs(Window window, bool slow_only) override {
    return all_.Graphs(window, slow_only);
  }
  std::vector<Picked> Pick(std::span<const Window> windows, const RequestFilter& filter,
                           bool slow_only) override {
    return all_.Pick(windows, filter, slow_only);
  }
  std::vector<Picked> PickAt(std::span<const Peak> peaks, std::span<const Window> windows,
                             const RequestFilter& filter, bool slow_only) override {
    return all_.PickAt(peaks, windows, filter, slow_only);
  }
  std::vector<Peak> PeaksOf(WindowRange range, const RequestFilter& filter, size_t most) override {
    return all_.PeaksOf(range, filter, most);
  }
  std::vector<Window> WindowsThatMayHold(WindowRange range,
                                         std::span<const uint64_t> keys) override {
    return all_.WindowsThatMayHold(range, keys);
  }
  uint64_t KeyedIdOf(const std::optional<std::string>& endpoint) override {
    return endpoint == endpoint_.name ? endpoint_.id : 0;
  }
  SelectedWindows* selected_windows() override { return all_.selected_windows(); }
  std::vector<Posting> Postings(WindowRange range, std::span<const MessageMark> marks) override {
    return all_.Postings(range, marks);
  }
  std::optional<Bytes> Graph(RequestId id) override { return all_.Graph(id); }
  Audit GetAudit() override { return all_.GetAudit(); }

 private:
  EntryLatencies::Wanted ById(const EntryLatencies::Wanted& wanted) const;
  std::vector<WindowInfo> Named(std::vector<WindowInfo> infos) const;

  Results& all_;
  const NamedEndpoint endpoint_;
};

}  // namespace stitch
