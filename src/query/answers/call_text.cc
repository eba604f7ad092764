#include "query/answers/call_text.h"

#include <fmt/format.h>

#include <cmath>
#include <cstdlib>

#include "query/answers/sentence.h"
#include "query/answers/words.h"
#include "trace/event/operation_name.h"

namespace stitch {
namespace {

std::string WhoText(const Culprit& culprit) {
  if (culprit.tier.empty()) {
    if (culprit.peer.empty()) return "a peer with no hop";
    return fmt::format("the untraced peer {}{}", culprit.peer,
                       culprit.more_peers ? ", among others," : "");
  }
  return PeerText(culprit.peer, {culprit.tier, culprit.host});
}

std::string HowText(const Culprit& culprit) {
  if (culprit.code != 0) {
    // The sentence has already said what an entry tier was asked.
    const bool told = culprit.operation.empty() || culprit.caller.empty();
    return "answers " + CodeText(culprit.code) + (told ? "" : " to " + Quoted(culprit.operation));
  }
  if (culprit.only_slow) return "is so slow that calls further up time out";
  switch (culprit.outcome) {
    case Outcome::kClientLeft:
    case Outcome::kGivenUp:
      return "does not answer in time";
    case Outcome::kServerClosed:
      return "hangs up with no reply";
    case Outcome::kDroppedUnread:
      return "drops requests unread";
    default:
      return "";
  }
}

std::string HandshakeText(const Culprit& culprit, std::string_view who) {
  const Code code = culprit.code;
  const std::string_view caller = culprit.caller.empty() ? "the caller" : culprit.caller;
  std::string how = AlertOf(code) != 0 ? " with " + CodeText(code) : "";
  if (how.empty() && IsByClient(code))
    how = " on seeing the certificate, as when that has expired or is not trusted";
  return fmt::format("TLS handshakes with {} fail: {} breaks them off{}", who,
                     IsByClient(code) ? caller : "it", how);
}

std::string RivalText(const Rival& rival) {
  switch (rival.doubt) {
    case Rival::kUnseenStatus:
      return fmt::format(", unless they come from {}, whose statuses are not seen", rival.name);
    case Rival::kNewCallee:
      return fmt::format(
          ", unless they come from {}, which answers {} and which only failing "
          "requests call",
          rival.name, CodeText(rival.code));
    case Rival::kOnlyReports:
      return fmt::format(
          ", unless {} fails by itself and only reports that to it: no request that "
          "succeeds calls it",
          rival.name);
    case Rival::kMayIgnoreIt:
      return fmt::format(
          ", unless {} ignores that and fails by itself: it goes on after the error, "
          "and hardly ever succeeds",
          rival.name);
    case Rival::kFailsWithIt:
      return fmt::format("; {} may also be failing by itself, as no such request succeeds",
                         rival.name);
    default:
      return "";
  }
}

}  // namespace

std::string Quoted(std::string_view operation) {
  return IsEndpointId(operation) ? EndpointText(operation) : fmt::format("\"{}\"", operation);
}

std::string PeerText(std::string_view address, const Server& server) {
  if (server.tier.empty()) return fmt::format("{}{}", IsDns(address) ? "DNS at " : "", address);
  return fmt::format("{}{}{}{}", server.tier, server.host.empty() ? "" : " on ", server.host,
                     address.empty() ? "" : fmt::format(" ({})", address));
}

std::string PlacesText(const Pool& pool) {
  const std::string_view plural = pool.places == 1 ? "" : "s";
  if (pool.peer.empty()) return fmt::format("{} worker{}", CountText(pool.places), plural);
  return fmt::format("{} connection{} to {}", CountText(pool.places), plural,
                     pool.server.tier.empty() ? pool.peer : pool.server.tier);
}

std::string OccupantText(const Pool& pool, std::string_view places) {
  if (!pool.occupant) return "";
  const auto& [endpoint, part, range, baseline, timed] = *pool.occupant;
  std::string text = endpoint.empty() ? fmt::format("requests hold {}", places)
                                      : fmt::format("{} holds {} of {}", EndpointText(endpoint),
                                                    Percent(part), places);
  const bool slower = pool.occupant->slower();
  const bool more = pool.occupant->more();
  if (slower) {
    text += fmt::format(", for {} a request, was {}", DurationText(std::llround(range.held)),
                        DurationText(std::llround(baseline.held)));
  }
  if (more) {
    text += fmt::format(", with {} requests a second, was {}", Count(range.per_second),
                        Count(baseline.per_second));
  }
  return slower || more || !timed ? text : text + ", about as long and as often as before";
}

std::string NamingHint(std::string_view operation) {
  const std::string digits(operation.substr(operation.rfind('#') + 1));
  const std::string hint = HowToName(std::strtoull(digits.c_str(), nullptr, 16),
                                     IsEndpointId(operation) ? "" : operation);
  return hint.empty() ? "" : fmt::format("As for {}, {}.", Quoted(operation), hint);
}

std::string WithOperation(const Cause& cause, const std::string& text) {
  if (!cause.operation || (IsDns(cause.owner.label) && !cause.operation->stands_out)) return text;
  const auto& [name, caller, range, baseline, stands_out, more] = *cause.operation;
  if (cause.calls) return fmt::format("{}, mostly {}", text, Quoted(name));
  if (name == cause.owner.endpoint)
    return fmt::format("{}, mostly for {}", text, EndpointText(name));
  std::string what = Quoted(name);
  if (!caller.empty() && caller != cause.caller) what += fmt::format(" from {}", caller);
  if (more > 0) what += fmt::format(" (and {} more like it)", more);
  // What waits for another thread is only the victim.
  if (!stands_out || HasHolder(cause.owner) || IsSync(cause.owner.kind))
    return fmt::format("{}, for {}", text, what);
  return fmt::format("{}: {} {}, with {}", what,
                     baseline == 0 ? "new, at" : DurationText(baseline) + " to",
                     DurationText(range), text);
}

std::string Describe(const Culprit& culprit) {
  const std::string who = WhoText(culprit);
  const std::string how = HowText(culprit);
  std::string rival = RivalText(culprit.rival);
  std::string text;
  if (FamilyOf(culprit.code) == CodeFamily::kTls) {
    text = HandshakeText(culprit, who);
  } else if (culprit.code == kUnansweredConnect) {
    text = fmt::format("attempts to connect to {} get no answer", who);
  } else if (culprit.outcome == Outcome::kRefused) {
    text = fmt::format("connections to {} are refused", who);
    if (culprit.code != 0) text += " with " + CodeText(culprit.code);
  } else if (culprit.rival.doubt == Rival::kUnseenStatus && culprit.caller.empty()) {
    // An entry tier is often only a proxy.
    text = fmt::format("{} {}, by itself or for {}, whose statuses are not seen", who, how,
                       culprit.rival.name);
    rival.clear();
  } else if (!culprit.tier.empty() && culprit.peer.empty()) {
    text = fmt::format("the errors begin in {}{}{}", who, how.empty() ? "" : ", which ", how);
  } else {
    text = how.empty() ? fmt::format("calls to {} fail", who) : fmt::format("{} {}", who, how);
    if (!culprit.caller.empty()) text += fmt::format(" when {} calls it", culprit.caller);
  }
  if (culprit.shortage != Reason::kNone)
    text += fmt::format(", because of {}", kReasonNames[static_cast<size_t>(culprit.shortage)]);
  text += rival;
  if (culprit.last_answer)
    text += "; it last answered at " + TimeText(StartOf(*culprit.last_answer));
  return text;
}

}  // namespace stitch
