#include "analysis/slice/queues/notices.h"

#include <algorithm>
#include <map>

#include "analysis/slice/queues/depot.h"
#include "analysis/slice/work/jobs.h"

namespace stitch::slice {
namespace {

// Some 50,000 messages in a window. Further ones are only counted.
constexpr size_t kMostNoticeBytes = 2 << 20;
constexpr size_t kMostTiers = 256;

Route RouteOf(Host& host, Id queue) {
  const Object* object = host.objects.Find(queue);
  if (object == nullptr || object->info.kind != ObjectKind::kEndpoint) return {};
  return {object->info.key, object->info.label};
}

Notice& NoticeOf(Host& host, std::string_view tier) {
  std::vector<Notice>& notices = host.queues.depot().notices;
  const auto known = std::ranges::find(notices, tier, &Notice::tier);
  if (known != notices.end()) return *known;
  return notices.size() < kMostTiers ? notices.emplace_back(Notice{std::string(tier)})
                                     : notices.back();
}

void Write(const QueueNote& note, std::string& notes) {
  thread_local WireWriter out;
  out.Clear();
  note.Encode(out);
  notes += out.view();
}

void Count(Notice& notice, Id queue, QueueNote::Step step, Nanos time) {
  auto known = std::ranges::find_if(notice.counts, [&](const Notice::Count& count) {
    return count.queue == queue && count.step == step;
  });
  if (known == notice.counts.end()) known = notice.counts.insert(known, {queue, step});
  ++known->count;
  known->time = time;
}

void Tell(Host& host, const Thread& thread, Id queue, QueueNote note) {
  Notice& notice = NoticeOf(host, thread.info.tier);
  if (notice.notes.size() >= kMostNoticeBytes) return Count(notice, queue, note.step, note.time);
  note.queue = RouteOf(host, queue);
  Write(note, notice.notes);
}

QueueNote NoteOf(const Put& put) { return {.bits = put.bits, .mark = put.mark, .time = put.time}; }

QueueNote NoteOf(QueueNote::Step step, const Taken& message, Nanos time) {
  return {step, message.bits, {}, message.mark, time, time - message.fetched};
}

// One that another release has handed over has lost its message.
QueueNote RunOf(Host& host, const OpenHop& open) {
  Depot* depot = host.queues.find();
  const Chore* chore = depot != nullptr ? depot->chores.Find(open.self.serial) : nullptr;
  return NoteOf(QueueNote::kRun, chore != nullptr ? chore->message : Taken{.fetched = open.start},
                open.start);
}

// A worker that takes from several queues counts for each, and is busy for them all.
void TellWorkers(Host& host, Depot& depot) {
  std::map<std::pair<std::string_view, Id>, QueueNote> crews;
  depot.workers.ForEach([&](const Worker& worker) {
    const Thread* thread = host.threads.Find(worker.id);
    if (thread == nullptr || thread->ended) return;
    const auto crew = [&](Id queue) -> QueueNote& {
      const QueueNote none = {.step = QueueNote::kWorkers, .time = host.now, .count = 0};
      return crews.try_emplace({thread->info.tier, queue}, none).first->second;
    };
    const Worker* fetcher = depot.workers.Find(worker.fetcher);
    const bool between =
        fetcher != nullptr && fetcher->relays ? !worker.acknowledges : worker.passes_on;
    const bool runs = !worker.pipes && !worker.relays && worker.hands_over == 0 && !between;
    for (const Id queue : worker.queues) {
      crew(queue).count += runs ? 1 : 0;
      crew(queue).busy += runs && worker.chore != 0 ? 1 : 0;
    }
    for (const auto* held : {&worker.batch, &worker.aside}) {
      for (const Taken& message : *held) ++crew(message.queue).length;
    }
  });
  for (auto& [key, note] : crews) {
    note.queue = RouteOf(host, key.second);
    // Beside an idle worker, they are not due yet or were handed on unseen.
    if (note.busy < note.count) note.length = 0;
    Write(note, NoticeOf(host, key.first).notes);
  }
}

}  // namespace

void TellPut(Host& host, const Thread& thread, const Put& put, uint32_t length) {
  QueueNote note = NoteOf(put);
  note.length = length;
  Tell(host, thread, put.queue, note);
}

void TellTaken(Host& host, const Thread& thread, QueueNote::Step step, const Taken& message,
               Nanos time) {
  Tell(host, thread, message.queue, NoteOf(step, message, time));
}

void TellEmpty(Host& host, const Thread& thread, Id queue) {
  Count(NoticeOf(host, thread.info.tier), queue, QueueNote::kEmpty, host.now);
}

HopNotes::HopNotes(Host& host, const OpenHop& open) {
  if (IsJob(open)) notes_.push_back({{}, RunOf(host, open)});
  Depot* depot = host.queues.find();
  if (depot == nullptr || depot->puts_by_call.size() + depot->puts_by_job.size() == 0) return;
  const auto add = [&](const Puts* puts, Link link) {
    if (puts == nullptr) return;
    for (const Put& put : puts->all) {
      if (put.time < open.read && link.connection == 0) continue;
      notes_.emplace_back(OfCall{link, NoteOf(put)}).note.queue = RouteOf(host, put.queue);
    }
  };
  thread_local std::vector<Job*> tree;
  CollectTree(host, *host.jobs.Find(open.job), tree);
  for (const Job* job : tree) {
    add(depot->puts_by_job.Find(job->self.serial), {});
    for (const Ref<OpenCall> ref : job->calls) {
      const OpenCall& made = *host.calls.Find(ref);
      add(depot->puts_by_call.Find(ref.serial),
          {made.call.link.connection, made.call.link.position + made.drift});
    }
  }
}

void HopNotes::AddTo(Hop& hop) {
  auto call = hop.calls.begin();
  for (auto& [link, note] : notes_) {
    if (link.connection != 0) {
      const auto is_it = [&link = link](const Call& each) {
        return each.link.connection == link.connection && each.link.position == link.position;
      };
      // They are nearly in the same order.
      call = std::find_if(call, hop.calls.end(), is_it);
      if (call == hop.calls.end()) call = std::ranges::find_if(hop.calls, is_it);
      if (call == hop.calls.end()) continue;
      if (call->evidence != Evidence::kProven) note.bits |= kMessageIsGuessed;
    }
    note.Encode(bytes_);
  }
  hop.queue_notes = bytes_.view();
}

std::string NoteOfJob(Host& host, const OpenHop& open) {
  std::string note;
  if (IsJob(open)) Write(RunOf(host, open), note);
  return note;
}

std::vector<TierNotice> TakeNotices(Host& host) {
  Depot* depot = host.queues.find();
  if (depot == nullptr) return {};
  TellWorkers(host, *depot);
  std::vector<TierNotice> taken;
  for (Notice& notice : std::exchange(depot->notices, {})) {
    for (const auto& [queue, step, count, time] : notice.counts)
      Write({.step = step, .queue = RouteOf(host, queue), .time = time, .count = count},
            notice.notes);
    taken.push_back({std::move(notice.tier), std::move(notice.notes)});
  }
  return taken;
}

}  // namespace stitch::slice
