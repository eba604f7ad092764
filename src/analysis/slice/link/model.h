// Each process's likelihood model, and the steps of requests that it goes by.
#pragma once

#include "analysis/slice/host.h"

namespace stitch::slice {

inline Model* ModelOf(Process& process) {
  return process.link.model.empty() ? nullptr : process.link.model.data();
}
// Whether it has seen too few requests to be a better guide than their order.
inline bool IsNovice(const Process& process) {
  constexpr uint32_t kEnough = 48;
  return process.link.model.empty() || process.link.model[0].all.experience.courses < kEnough;
}
// Whether the model says whose a call is that the thread begins on the connection.
bool IsModelled(const Host& host, const Thread& thread, const Process& process,
                const Object& connection);
// The process is making such a call, which `caller` may have got already.
Model& UseModel(Host& host, Process& process, const OpenHop* caller = nullptr);

// That of the hop's endpoint. With no hop, it is the whole process's.
const Likelihood& LikelihoodOf(const Model& model, const OpenHop* hop);
// Whether it can make no more calls.
bool IsOver(const OpenHop& hop);
Course CourseOf(const Host& host, const Model& model, const OpenHop& hop);
// Only a `sure` course teaches which steps follow which. It moves the likelihoods.
void Learn(Model& model, const OpenHop& hop, const Course& course, std::span<const Leg* const> legs,
           bool sure);

// A reply has borne its first guess out, or belied it.
void NoteVerdict(const Host& host, Model& model, bool borne_out);

// What StampCall would note of a call that the thread began now.
Issue NextIssue(const Host& host, const Thread& thread, Model& model, const Endpoint& server);

// Each of these notes a step of the thread's, if its process has a model in use.
void StampRequest(Host& host, Thread& thread, Process& process, OpenHop& hop);
void StampCall(Host& host, Thread& thread, Object& connection, OpenCall& call);
void StampAnswer(Host& host, Thread& thread, Process& process, OpenCall& call);
// The thread has read that the connection is closed, which is what ends an answer with no length.
void StampEndOfAnswer(Host& host, Thread& thread, const Object& connection);
void StampReply(Host& host, Thread& thread, OpenHop& hop);

// The thread has found a connection empty. A pool checks one so as it lends it and takes it back,
// and that ties the thread to the next call on it, or to the last.
void NoteCheck(Host& host, Thread& thread, Id connection);

// The first thread has roused the second.
inline void PassOn(Thread& from, Thread& to) {
  to.link.prompts.inherited = to.link.prompts.in_hand = from.link.prompts.in_hand;
  from.link.prompts.turn = 0;
}
inline void StampWake(const Host& host, Thread& waker, Thread& thread) {
  PassOn(waker, thread);
  thread.link.prompts.prodded = host.now;
}

}  // namespace stitch::slice
