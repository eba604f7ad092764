#include "trace/collector/framing/route_words.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <string>

namespace stitch::framing {
namespace {

// A word that is added here changes the ids of the endpoints that have it.
constexpr const char* kWords =
    "about accept access account ack acl action activate active activity ad add address admin "
    "advance agent aggregate ajax album alert alias alive all allocate analysis analytics analyze "
    "and announce answer api app append application apply appointment approval approve archive "
    "area article ask aspx asset assign async attach attachment attribute auction audio audit "
    "auth authenticate author authorization authorize autocomplete availability available avatar "
    "back backend background backup bad badge balance bank banner bar base basic basket batch "
    "begin bench benchmark beta bid big bill bin blob block blog board body book bookmark boom "
    "branch brand broadcast broken browse bucket budget build bulk bundle burn business busy buy "
    "by cache calc calculate calendar call callback campaign cancel capture card cart case "
    "catalog catalogue category cert certificate cgi chain challenge change channel chapter "
    "charge chart chat cheap check checkout child chunk city claim class clean clear click client "
    "clone close cluster code cold collect collection command comment commit company compare "
    "complete component compress compute config configuration confirm connect connection consent "
    "console consume contact container content context contract control conversation convert copy "
    "core count counter country coupon course cpu crash create credit cron css csv currency "
    "current custom customer daily dashboard data database dataset date day db deal debit debug "
    "decode default delay delete deliver delivery demo department deploy deployment deposit "
    "describe detail dev device diff direct directory disable discount discover discovery disk "
    "dispatch display do doc document domain done down download draft drop dump dynamic echo edge "
    "edit email embed employee empty enable encode end endpoint engine enqueue entity entry env "
    "environment error estimate evaluate event exchange exec execute expense expensive explore "
    "export external fail failure fan fanout faq fast favicon favorite feature fee feed feedback "
    "fetch field file filter find finish first flag flaky flight flow flush folder follow "
    "follower font foo for forgot form forum forward free friend from front frontend full "
    "function gallery game gateway generate geo get gif gift global go good grant graph graphql "
    "group grpc guest guide handle handler hang hash head header health healthcheck healthz "
    "heartbeat heavy hello help history hit hold home hook host hot hotel hour htm html http ico "
    "icon id identity idle image img import in inbox increment index infer info ingest init input "
    "insert insight install instance integration internal inventory invitation invite invoice "
    "invoke io issue item job join jpeg jpg js json jsp key kind known kv label landing language "
    "large last latency latest lead leaderboard leave ledger legacy level library license light "
    "like limit line link list live liveness livez load local locale locate location lock log "
    "login logo logout long lookup loop mail main manage management manifest map market match me "
    "media medium member membership memory menu merchant merge message meta metadata method "
    "metric migrate miss missing mix mobile mode model module monitor month monthly more move "
    "movie my name namespace native nearby network new next node noop normal not note "
    "notification notify null oauth object of off offer ok old on one online open openid "
    "operation option or order org organization origin other out output overview owner package "
    "page parallel parent parse part partner pass password patch path pause pay payload payment "
    "payout pdf peer pending people permission person photo php pick ping pipeline place plain "
    "plan platform play player playlist plugin png pod point policy poll pong pool pop popular "
    "portal portfolio position post predict preference presence preview price print privacy "
    "private probe process prod product profile program progress project promo promotion property "
    "provider proxy public publish pull purchase purge push put query question queue quick quota "
    "quote random range rank rate raw read readiness ready readyz rebuild receipt receive recent "
    "recipe recommend recommendation reconcile record recover redeem redirect refresh refund "
    "region register registration registry reindex reject relate relay release reload remote "
    "remove render renew reply repo report repository request reservation reserve reset resize "
    "resolve resource response rest restart restaurant restore result resume retry return review "
    "revoke reward ride risk robot role rollback room root route row rpc rss rule run sale sample "
    "save scan schedule schema score script search seat section secure security segment select "
    "self sell seller send sequence serve server service session set settle settlement setup "
    "shard share ship shipment shop short show sign signin signout signup simple single site "
    "sitemap size sku sleep slot slow small snapshot socket sort source space spin split sql sso "
    "stage stall start stat state statement static statistic status step stock stop storage store "
    "story stream style sub submit subscribe subscription success suggest suggestion sum summary "
    "support svg swagger switch sync system table tag target task tax team template tenant term "
    "test text theme thing thread thumb thumbnail ticket tile time timeline timeout tiny to today "
    "todo token tool top topic total trace track trade transaction transfer transform translate "
    "tree trend trigger trip two txt type ui unit unknown unlock unsubscribe up update upgrade "
    "upload upstream url usage user util validate value variant vendor verify version video view "
    "visit volume vote wait wallet warehouse warm watch weather web webhook webp week weekly "
    "welcome well widget wiki wishlist with withdraw word work worker workflow workspace world "
    "write ws xml year zip zone ";

// What an ending stands in place of, as in "categories" and "pricing".
constexpr std::array<std::pair<std::string_view, std::string_view>, 9> kEndings = {{{"", ""},
                                                                                    {"s", ""},
                                                                                    {"es", ""},
                                                                                    {"ies", "y"},
                                                                                    {"ed", ""},
                                                                                    {"ed", "e"},
                                                                                    {"ing", ""},
                                                                                    {"ing", "e"},
                                                                                    {"ping", ""}}};

bool IsCommon(std::string_view word) {
  static const absl::flat_hash_set<std::string> kCommon =
      absl::StrSplit(kWords, ' ', absl::SkipEmpty());
  return word.size() <= 1 || std::ranges::any_of(kEndings, [&](const auto& change) {
           const auto& [ending, replaced] = change;
           return word.ends_with(ending) &&
                  kCommon.contains(
                      std::string(word.substr(0, word.size() - ending.size())).append(replaced));
         });
}

}  // namespace

bool HasOnlyRouteWords(std::string_view path) {
  std::string word;
  char previous = 0;
  int lone_letters = 0;  // In one part. Several may be an id.
  for (const char letter : std::string(path) + '/') {
    if (!absl::ascii_isalpha(letter) ||
        (absl::ascii_isupper(letter) && absl::ascii_islower(previous))) {
      lone_letters += word.size() == 1;
      if (lone_letters > 1 || !IsCommon(word)) return false;
      word.clear();
    }
    if (letter == '/') lone_letters = 0;
    if (absl::ascii_isalpha(letter)) word += absl::ascii_tolower(letter);
    previous = letter;
  }
  return true;
}

bool StandsForPeople(std::string_view word) {
  static const absl::flat_hash_set<std::string> kPeople = absl::StrSplit(
      "accounts author contact customer employee follower friend guest member owner patient people "
      "person player profile seller student subscriber u user username",
      ' ');
  const std::string lower = absl::AsciiStrToLower({word.data(), word.size()});
  return kPeople.contains(lower) ||
         (lower.ends_with('s') && kPeople.contains(lower.substr(0, lower.size() - 1)));
}

}  // namespace stitch::framing
