-- The requests of overload.py's floods, for wrk. Its arguments are the kind of flood, a namespace, and a number of clients.
local kind, path, clients, replayed

local function key()
  local millis = os.time() * 1000
  return string.format("%08x-%04x-7%03x-8%03x-%06x%06x", math.floor(millis / 65536), millis % 65536,
    math.random(0, 0xfff), math.random(0, 0xfff), math.random(0, 0xffffff), math.random(0, 0xffffff))
end

local function create(name)
  return '{"name":"' .. name .. '","schema":{"type":"struct","fields":[{"id":1,"name":"id","type":"long","required":true}]}}'
end

local function commit(value)
  return '{"requirements":[],"updates":[{"action":"set-properties","updates":{"flood":"' .. value .. '"}}]}'
end

function init(args)
  kind, path, clients = args[1], "/v1/namespaces/" .. args[2] .. "/tables", tonumber(args[3])
  math.randomseed(os.time() + wrk.port)
  replayed = {}
  for table = 0, 29 do
    replayed[table] = key()
  end
end

function request()
  local headers = {
    ["Authorization"] = wrk.headers["Authorization"],
    ["Accept-Encoding"] = "gzip",
    ["Waybill-Client"] = "flood-" .. math.random(clients),
  }
  local number = math.random(0, 29)
  local table = path .. "/t" .. number
  if kind == "loads" then
    return wrk.format("GET", table, headers)
  elseif kind == "listings" then
    return wrk.format("GET", path, headers)
  end
  local own = kind == "replays" and replayed[number] or key()
  headers["Idempotency-Key"] = own
  if kind == "creates" then
    return wrk.format("POST", path, headers, create(own))
  end
  return wrk.format("POST", table, headers, commit(own))
end
