#include "cluster/results/store/holder.h"

#include "base/core/log.h"
#include "base/runtime/disk_error.h"
#include "cluster/control/state.h"
#include "cluster/results/driver/front.h"
#include "cluster/results/store/absence_pages.h"
#include "cluster/results/store/previews.h"
#include "cluster/results/store/reduction.h"
#include "cluster/results/store/rollup.h"
#include "cluster/store/small_file.h"

namespace stitch::results {
namespace {

constexpr Nanos kUpkeepPeriod = 500 * kMillisecond;
constexpr Nanos kCompressAfter = 20 * kSecond;
constexpr Nanos kRefreshWait = 100 * kMillisecond;
constexpr std::string_view kCutOff =
    "this stitcher may be behind, since it reaches neither etcd nor most of the others: ask "
    "another";
constexpr Nanos kShunAfterFailure = 5 * kSecond;
// Before a question's first read gives up, so that its second goes elsewhere.
constexpr Nanos kHungAfter = 4 * kSecond;
// Within the time that a driver gives a call.
constexpr Nanos kWaitForRoom = 2 * kSecond;
constexpr Nanos kRoomPoll = 25 * kMillisecond;
// Writers that --disk has refused try again within the first. Previews give way to them after the
// second, and after as long again the shortage is reported.
constexpr Nanos kShortAfterRefusal = 12 * kSecond;
constexpr Nanos kLastingShortage = 3 * kSecond;
const char* const kAgesFile = "ages";
constexpr Nanos kAgesSavePeriod = 10 * kSecond;

// Of the roll-ups that a series should have for these, its windows.
int FirstLevel(const Catalogs& catalogs, WindowRange needed) {
  return IsThinned(catalogs.sealed, needed) ? kFirstThinnedLevel : 1;
}

// The window at which the next results to become final begin, or kEndOfTime if any may be those.
Window NextToSeal(const Catalogs& catalogs) {
  return catalogs.sealed.eras().empty() ? kEndOfTime : EndOf(catalogs.sealed);
}

}  // namespace

Holder::Holder(Context& context)
    : context_(context),
      allowance_(context.budget.limit(Budget::kResultDisk)),
      ages_(std::max(context.options.keep_graphs, context.options.keep_summaries)) {
  Serve(context.network, kPublish, [this](const auto& request, const auto& respond) {
    context_.RequireOpen();
    context_.catalogs.Learn(ParseCatalog(request.head.sealed()), request.head.provisional());
    context_.conditions = request.head.conditions();
    context_.view.SetRetention(request.head.forecast().graphs(),
                               request.head.forecast().summaries());
    if (request.head.too_few_disks() && context_.budget.cramped()) allowance_.Yield();
    wire::PublishReply reply;
    reply.set_slow(context_.budget.disk_pace().Slow(context_.loop.Steady()));
    reply.set_cramped(context_.budget.cramped());
    reply.mutable_forecast()->set_graphs(usage_.forecast.graphs);
    reply.mutable_forecast()->set_summaries(usage_.forecast.summaries);
    *reply.mutable_wanted() = usage_.wanted;
    reply.set_condition(Condition());
    reply.set_unfit(Failing() || unwritable_ || context_.budget.cramped() ||
                    usage_.free < SegmentBytes(context_.budget));
    const Budget& budget = context_.budget;
    wire::Means& means = *reply.mutable_means();
    means.set_cores(context_.loop.CpuUsage().quota);
    means.set_disk_used(static_cast<double>(budget.used(Budget::kResultDisk)) /
                        static_cast<double>(budget.limit(Budget::kResultDisk)));
    means.set_busy(meter_.Busy(context_.loop));
    means.set_no_room(PreviewsGiveWay());
    means.set_tight(budget.tight());
    means.set_result_memory(budget.limit(Budget::kResultMemory));
    respond(Pack(reply));
  });
  Serve(context.network, kSurvey, [this](const auto& request, const auto& respond) {
    request.head.read_seal() ? SurveyAfterRefresh(request.head, respond)
                             : Survey(request.head, respond);
  });
  Serve(context.network, kRead,
        [this](const auto& request, const auto& respond) { Read(request.head, respond); });
  Serve(context.network, kFind, [this](const auto& request, const auto& respond) {
    Find({request.head.window(), request.head.hash()}, respond);
  });
  Serve(context.network, kPut, [this](auto request, const auto& respond) {
    context_.RequireOpen();
    Admit(std::move(request), context_.loop.Steady() + kWaitForRoom,
          [this, respond](const std::string& error) {
            wire::PutReply reply;
            reply.set_error(error);
            *reply.mutable_wanted() = usage_.wanted;
            respond(Pack(reply));
          });
  });
}

void Holder::Load() {
  std::optional<Nanos> newest;
  for (const SegmentInfo& info : context_.store.Segments()) {
    if (!Empty(info.windows)) newest = std::max(newest.value_or(info.written), info.written);
  }
  ages_.Restore(LoadSmallFile(context_.disk, kAgesFile).view(), newest);
}

void Holder::Start() {
  settled_ = context_.catalogs;
  // Copies may have stretched the limit in the last run.
  const wire::Survey::Fullness fullness =
      FullnessOf(context_.store.Segments(), settled_, allowance_.limit(), context_.options);
  if (fullness.kept() >= 100) allowance_.Stretch();
  saved_lead_ = ages_.Present() - context_.loop.Steady();
  scrubber_.Start();
  Upkeep();
  SaveAges();
}

Nanos Holder::Date() {
  const Nanos wall = context_.loop.Wall();
  ages_.Observe(wall, context_.loop.Steady());
  // A clock that has fallen back dates nothing until that is saved, or the next run would take
  // those blocks for old.
  return std::max(wall, context_.loop.Steady() + saved_lead_);
}

// Time that is not saved does not count, so after an error results only last longer. It also tries
// a disk that nothing else writes to.
void Holder::SaveAges() {
  Date();
  UseDisk([this, ages = ages_.Encode()] { SaveSmallFile(context_.disk, kAgesFile, ages); },
          [this, began = context_.loop.Steady(),
           lead = ages_.Present() - context_.loop.Steady()](const std::string& error) {
            context_.budget.disk_pace().NoteWrite(began, context_.loop.Steady());
            unwritable_ = !error.empty();
            if (!unwritable_) saved_lead_ = lead;
            context_.loop.After(kAgesSavePeriod, [this] { SaveAges(); });
          });
}

bool Holder::Failing() const {
  return context_.loop.Steady() < failing_until_ || DiskWait() >= kHungAfter;
}

bool Holder::HasRoomFor(uint64_t bytes) const {
  return usage_.bytes + arriving_ + bytes <= context_.budget.limit(Budget::kResultDisk) &&
         std::cmp_less_equal(arriving_ + bytes, context_.disk.Spare());
}

// Steps can come much faster than upkeep removes what they replace, above all their residues.
void Holder::Admit(Letter<wire::PutRequest> request, Nanos deadline, Finished done) {
  const uint64_t bytes = SizeOf(request.parts);
  if (HasRoomFor(bytes)) {
    return Put(std::move(request.parts), request.head.seal(), BlockStore::Reason::kNew, done,
               request.head.age_ns());
  }
  const auto sweep = [this, catalogs = context_.catalogs, limit = allowance_.limit()] {
    Sweep(context_.store, catalogs, limit);
  };
  Change(sweep, [=, this, sealed = context_.catalogs.sealed](const std::string&) {
    // What the seal waits for is never refused, since only the seal frees space.
    const bool needed = request.head.has_durable_from() &&
                        request.head.durable_from() <= NextToSeal(context_.catalogs);
    wire::Floors floors = sealed.floors();
    const bool may_free =
        !needed || (Raise(floors, usage_.wanted) && floors.graphs() <= EndOf(sealed));
    const Nanos now = context_.loop.Steady();
    if (HasRoomFor(bytes) || (!request.head.has_durable_from() && !context_.disk.Exhausted()) ||
        (needed && (!may_free || now >= deadline))) {
      return Put(request.parts, request.head.seal(), BlockStore::Reason::kNew, done,
                 request.head.age_ns());
    }
    if (now < deadline) {
      return context_.loop.After(kRoomPoll, [=, this] { Admit(request, deadline, done); });
    }
    done("its --disk has no room for more results that are not final");
  });
}

void Holder::Put(Parts parts, uint64_t seal, BlockStore::Reason reason, Finished done, Nanos age) {
  const uint64_t bytes = SizeOf(parts);
  arriving_ += bytes;
  if (reason == BlockStore::Reason::kNew) {
    allowance_.NoteNewResults(bytes);
  } else if (reason == BlockStore::Reason::kCopy && fullness().kept() >= kRoomyBelow) {
    allowance_.Stretch();
  }
  const auto append = [this, parts = std::move(parts), seal, reason, now = Date() - age,
                       catalogs =
                           reason == BlockStore::Reason::kNew ? Catalogs() : context_.catalogs] {
    std::vector<Block> blocks = DecodeBlocks(parts);
    // An era's block is the same whoever makes it, so one that was made twice is stored once.
    std::erase_if(blocks, [&](const Block& block) {
      return reason == BlockStore::Reason::kNew &&
             context_.store.Holds(block.series, block.windows);
    });
    // No earlier than this node's clock, by which it tells ages.
    for (Block& block : blocks) block.written = std::max(block.written, now);
    context_.store.Append(blocks, seal, reason);
    if (reason == BlockStore::Reason::kNew) return;
    for (const Block& block : blocks) RollUpCopy(block, catalogs);
  };
  Change(append, [this, bytes, done = std::move(done)](const std::string& error) {
    arriving_ -= bytes;
    if (!error.empty() && failure_complaints_.Due(context_.loop.Steady()))
      Log("cannot store results: {}", error);
    done(error);
  });
}

// At once, so that the next copy is weighed against all that this one takes.
void Holder::RollUpCopy(const Block& copy, const Catalogs& catalogs) {
  if (copy.series.category != Category::kKept) return;
  const std::lock_guard lock(rolling_up_);
  const WindowRange needed = Needs(catalogs).Of(copy.series);
  for (bool more = true; more;) {
    more = RollUp(context_.store, context_.store.Held(), copy.series, needed,
                  FirstLevel(catalogs, needed))
               .stored;
  }
}

void Holder::DropStandIns(Holdings surplus) {
  const auto unwanted = [surplus = std::move(surplus)](const SegmentInfo& info) {
    const auto found = surplus.find(info.series);
    return info.stand_in && found != surplus.end() &&
           contains(found->second, AsInterval(info.windows));
  };
  Change([this, unwanted] { context_.store.RemoveIf(unwanted); },
         [](const std::string& error) {
           if (!error.empty()) Log("cannot remove spare copies of results: {}", error);
         });
}

uint64_t Holder::Condition() const {
  return context_.store.losses() << 3 | (Failing() ? 4 : 0) | (Unwilling() ? 2 : 0) |
         (scrubber_.verified() ? 1 : 0);
}

void Holder::Survey(const wire::SurveyRequest& request, const Network::Respond& respond) const {
  context_.RequireOpen();
  wire::Survey survey;
  Holdings held = context_.store.Held(FromWire(request.windows()));
  std::erase_if(held, [](const auto& one) { return one.first.category >= Category::kRollup; });
  *survey.mutable_holdings() = ToWire(held);
  if (context_.catalogs.sealed.version() > request.known_seal()) {
    survey.set_sealed(SerializeCatalog(context_.catalogs.sealed));
  }
  survey.set_seal(context_.catalogs.sealed.version());
  survey.set_unwilling(Unwilling());
  survey.set_links(context_.loop.Steady() < context_.linking_until);
  survey.set_hung(DiskWait() >= kHungAfter);
  *survey.mutable_fullness() = fullness();
  if (request.with_stand_ins()) *survey.mutable_stand_ins() = ToWire(context_.store.StandIns());
  survey.set_members(context_.view.state().members_size());
  survey.set_unverified(!scrubber_.verified() || Failing());
  if (request.with_hosts()) {
    if (context_.view.CutOff()) throw Error("{}", kCutOff);
    *survey.mutable_provisional() = context_.catalogs.provisional;
    survey.set_data_before(Front::Of(context_.view).data_before);
    survey.set_collected(context_.view.state().collected());
    for (const std::string& address : LiveAddresses(context_.view.state(), false)) {
      survey.add_live_addresses(address);
    }
    const Lacking lacks(context_.catalogs);
    for (const pb::Tenure& tenure : context_.view.state().roster()) {
      if (const WindowRange late = LateWindowsOf(tenure); !Empty(late)) {
        wire::Absence& absence = *survey.add_late();
        absence.set_host(tenure.host());
        *absence.mutable_windows() = ToWire(late);
        absence.set_learned_later(true);
      }
      const Progress progress = context_.view.ProgressOf(tenure);
      Window complete_before = progress.complete_before;
      WindowSet lacking = lacks.Of(tenure, progress);
      // Its host is not late, and is missing only until its stream went on or ended.
      if (AwaitsDisk(tenure)) {
        const pb::Tenure* next = SuccessorOf(context_.view.state().roster(), tenure);
        lacking &= AsInterval({0, next ? next->first_window() : WindowOf(tenure.end().progress())});
        complete_before = kEndOfTime;
      }
      // One that has ended is still missing from a preview that is out of reach.
      const bool stored = progress.data_before <= EndOf(context_.catalogs.sealed);
      if (complete_before == kEndOfTime && lacking.empty() && stored) continue;
      wire::Survey::Host& host = *survey.add_hosts();
      host.set_name(tenure.host());
      host.set_complete_before(complete_before);
      for (const Interval run : lacking) *host.add_lacking() = ToWire(AsRange(run));
    }
  }
  respond(Pack(survey));
}

void Holder::SurveyAfterRefresh(const wire::SurveyRequest& request,
                                const Network::Respond& respond) {
  context_.RequireOpen();
  const auto answer = [this, request, respond, answered = std::make_shared<bool>()](bool read) {
    if (std::exchange(*answered, true)) return;
    try {
      if (!read && request.require_seal()) throw Error("{}", kCutOff);
      context_.catalogs.Learn(ParseCatalog(context_.view.seal().payload()), {});
      Survey(request, respond);
    } catch (const Error& error) {
      respond(Failure(error.what()));
    }
  };
  context_.view.Refresh(answer);
  if (!request.require_seal()) context_.loop.After(kRefreshWait, std::bind_front(answer, false));
}

void Holder::Read(const wire::ReadRequest& request, const Network::Respond& respond) {
  context_.RequireOpen();
  if (request.patience_ns() > 0) return questions_.Read(request, respond);
  ReplyFromDisk([this, request] { return ReplyOf(Reduce(context_.store, request)); }, respond);
}

void Holder::Find(RequestId id, const Network::Respond& respond) {
  const WindowRange window{id.window,
                           std::min(id.window + 1, FinalBefore(context_.catalogs.sealed))};
  std::vector<Series> places;
  for (const Category category : {Category::kKept, Category::kGraphs}) {
    for (const EraSpan& span : context_.catalogs.Spans(category, window)) {
      for (uint32_t i = 0; span.sealed && i < span.partitions; ++i)
        places.push_back(span.Of(i, category));
    }
  }
  const auto find = [this, id, places] {
    for (const Series& series : places) {
      if (auto found = FindIn(context_.store, series, id)) return Message{.parts = {*found}};
    }
    return Message();
  };
  ReplyFromDisk(find, respond);
}

void Holder::UseDisk(Task work, Finished done) {
  Attempt(context_.loop, kDiskJob, std::move(work),
          [this, job = jobs_.insert(context_.loop.Steady()),
           done = std::move(done)](const std::string& error) {
            jobs_.erase(job);
            done(error);
          });
}

void Holder::ReplyFromDisk(std::function<Message()> read, const Network::Respond& respond) {
  context_.RequireOpen();
  const auto reply = std::make_shared<Message>();
  UseDisk([read = std::move(read), reply] { *reply = read(); },
          [reply, respond](const std::string& error) {
            respond(error.empty() ? std::move(*reply) : Failure(error));
          });
}

void Holder::Change(Task work, Finished done) {
  const Cutoffs cutoffs{ages_.DateBefore(context_.options.keep_graphs),
                        ages_.DateBefore(context_.options.keep_summaries),
                        ages_.DateBefore(context_.options.thin_after)};
  const auto usage = std::make_shared<std::optional<Usage>>();
  const auto disk_failed = std::make_shared<bool>();
  const auto change = [this, work = std::move(work), usage, disk_failed,
                       catalogs = context_.catalogs, limit = allowance_.limit(),
                       stretched = allowance_.stretched(), cutoffs, spared = reprieve_.bytes()] {
    uint64_t free = 0;
    try {
      work();
      free = context_.disk.FreeBytes();
    } catch (const DiskError&) {
      *disk_failed = true;
      throw;
    }
    const std::vector<SegmentInfo> segments = context_.store.Segments();
    *usage = Usage{
        .final = FinalBytes(segments, catalogs),
        .kept = KeptBytes(segments, catalogs),
        .free = free,
        .wanted = WantedFloors(segments, catalogs, stretched, context_.options, cutoffs, spared),
        .fullness = FullnessOf(segments, catalogs, limit, context_.options),
        .forecast = ForecastOf(segments, catalogs, limit, context_.options)};
    (*usage)->thin = WantedThinning(segments, catalogs, limit, context_.options, cutoffs);
    for (const SegmentInfo& segment : segments) (*usage)->bytes += segment.bytes;
  };
  UseDisk(change, [this, usage, disk_failed, done = std::move(done)](const std::string& error) {
    const Nanos now = context_.loop.Steady();
    if (*disk_failed) failing_until_ = now + kShunAfterFailure;
    if (*usage) {
      usage_ = **usage;
      usage_.wanted.set_thin(usage_.thin.before);
      usage_.wanted.set_thin_age_ns(ages_.AgeOf(usage_.thin.written));
      // The heap's overflow passes, however long it lasts.
      const uint64_t free = usage_.free + context_.options.overflow_bytes();
      reprieve_.Observe(usage_.kept, context_.catalogs.sealed, now);
      allowance_.Observe(usage_.bytes, free, now, usage_.final);
      context_.budget.set_cramped(allowance_.Outgrown() && free < context_.disk.reserve());
      context_.budget.Set(Budget::kResultDisk, usage_.bytes);
    }
    done(error);
  });
}

// The shares leave room for every write, unless checkpoints or waiting hops are too large for them,
// or other files are in the folder. Previews then give way. Stored results never do: the write
// waits.
void Holder::MakeRoom() {
  const uint64_t lacking = context_.disk.TakeShortfall();
  if (lacking <= context_.options.overflow_bytes()) return;
  const Nanos now = context_.loop.Steady();
  if (now >= std::exchange(short_until_, now + kShortAfterRefusal)) short_since_ = now;
  previews_give_way_ = now - short_since_ >= kLastingShortage;
  if (now - short_since_ < 2 * kLastingShortage) return;
  if (context_.disk.Overdraw(lacking)) {
    Log("the data folder was over --disk at the start, and needs {} bytes more to shrink", lacking);
  } else if (shortage_complaints_.Due(now)) {
    Log("--disk is too small by at least {} bytes for what is not final yet, so collectors spool. "
        "Start this stitcher with more",
        lacking);
  }
}

void Holder::Upkeep() {
  MakeRoom();
  const auto bad_record = std::make_shared<std::string>();
  const auto work = [this, bad_record, settled = std::exchange(settled_, context_.catalogs),
                     catalogs = context_.catalogs, limit = allowance_.limit(),
                     short_of_room = PreviewsGiveWay(),
                     resting = Failing() || context_.disk.Exhausted(), now = Date()] {
    context_.disk.RetryRemoves();
    Sweep(context_.store, settled, limit);
    if (short_of_room) context_.store.RemoveIf([](auto& info) { return info.series.provisional; });
    context_.store.RetryUnread();
    if (!resting) context_.store.CompressOne(now - kCompressAfter);
    const std::lock_guard lock(rolling_up_);
    const Holdings held = context_.store.Held();
    const Needs needs(catalogs);
    for (const auto& [series, windows] : held) {
      if (series.category != Category::kKept || resting) continue;
      const WindowRange needed = needs.Of(series);
      const RollUpOutcome outcome =
          RollUp(context_.store, held, series, needed, FirstLevel(catalogs, needed));
      if (!outcome.bad_record.empty()) *bad_record = outcome.bad_record;
    }
  };
  Change(work, [this, bad_record](const std::string& error) {
    context_.view.NoteStep("upkeep of results", error.empty() ? *bad_record : error);
    if (!error.empty()) Log("cannot look after stored results: {}", error);
    const uint64_t read_errors = context_.store.read_errors();
    if (std::exchange(read_errors_, read_errors) != read_errors)
      failing_until_ = context_.loop.Steady() + kShunAfterFailure;
    context_.loop.After(kUpkeepPeriod, [this] { Upkeep(); });
  });
}

}  // namespace stitch::results
