// The meta store takes only so much in one write, and the seal's payload lists all history. So its
// leading parts, which seldom change, are pages with keys of their own, and a seal writes only the
// new ones. They are read with it, in one transaction.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "base/runtime/runtime.h"
#include "cluster/control/state.pb.h"

namespace stitch {

inline constexpr const char* kSealKey = "stitch/control/head/seal";
inline constexpr std::string_view kSealPagePrefix = "stitch/control/head/page/";

std::string KeyOf(const pb::Seal::Page& page);

// etcd takes 1.5 MiB in one transaction. That must hold a seal's own key and this much of pages.
inline constexpr size_t kMostSealPageBytes = 512 << 10;

// Makes the payload of these parts, of which all but the last are pages. A part that is too long
// for one write becomes several pages.
void SetPayload(pb::Seal& seal, std::span<const std::string> parts);

// The keys that hold the seal, and their values.
std::map<std::string, std::string> SplitSeal(pb::Seal seal);
// Nothing if the seal and the pages that are not `stored` fit one transaction. Otherwise as many of
// those pages as fit one.
std::map<std::string, std::string> PagesToWriteAhead(const pb::Seal& seal,
                                                     const std::set<std::string>& stored);
// Puts the pages before the payload of a seal that was read from its key. Throws Error.
pb::Seal JoinSeal(pb::Seal stored, const std::vector<MetaStore::Entry>& entries);

}  // namespace stitch
